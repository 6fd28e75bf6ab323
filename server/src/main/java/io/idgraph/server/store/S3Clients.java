package io.idgraph.server.store;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Map;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.services.s3.S3Client;

/** Makes clients from the SDK's usual variables and files, and from two that only AWS's other tools read. */
record S3Clients(Map<String, String> environment) {
    /** @param asksFirst whether a large upload waits for {@code 100 Continue} */
    record Options(Duration silenceMax, boolean asksFirst) {}

    S3Client connect(Options options) throws IOException, GeneralSecurityException {
        setProperties();
        // Many services lack a host name for each bucket, and the SDK's newer checksums. Objects have their own.
        return S3Client.builder()
                .forcePathStyle(true)
                .serviceConfiguration(service -> service.expectContinueEnabled(options.asksFirst()))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .httpClientBuilder(AwsConnections.builder()
                        .connectionTimeout(Duration.ofSeconds(2))
                        .socketTimeout(options.silenceMax()))
                .build();
    }

    /** The SDK makes its own clients for web identities and assumed roles, and only system properties reach those. */
    private void setProperties() {
        // A node calls the instance's metadata address only if its operator has asked for that.
        setUnlessGiven(SdkSystemSetting.AWS_EC2_METADATA_DISABLED, "true");
        setUnlessGiven(SdkSystemSetting.AWS_REGION, environment.getOrDefault("AWS_DEFAULT_REGION", ""));
        setUnlessGiven(SdkSystemSetting.SYNC_HTTP_SERVICE_IMPL, AwsConnections.class.getName());
        System.setProperty(AwsConnections.BUNDLE, environment.getOrDefault("AWS_CA_BUNDLE", ""));
    }

    private static void setUnlessGiven(SdkSystemSetting setting, String value) {
        if (!value.isEmpty() && setting.getStringValue().isEmpty()) {
            System.setProperty(setting.property(), value);
        }
    }
}
