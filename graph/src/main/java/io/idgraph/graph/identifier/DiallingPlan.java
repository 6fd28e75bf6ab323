package io.idgraph.graph.identifier;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.Phonemetadata.PhoneMetadata;
import com.google.i18n.phonenumbers.metadata.DefaultMetadataDependenciesProvider;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts a region's ordinary numbers by libphonenumber's data, since its parser costs more than the rest of an event.
 * It gives the parser's result, or leaves the number to it.
 */
final class DiallingPlan {
    private static final PhoneNumberUtil NUMBERS = PhoneNumberUtil.getInstance();
    private static final Map<String, DiallingPlan> BY_REGION = new ConcurrentHashMap<>();

    private final String countryCode;
    private final Pattern exitCode;
    private final Pattern nationalPrefix;
    private final Pattern nationalNumber;
    private final BitSet lengths;

    private DiallingPlan(String region) {
        PhoneMetadata data = dataOf(region);
        countryCode = Integer.toString(data.getCountryCode());
        exitCode = Pattern.compile(data.getInternationalPrefix());
        nationalPrefix = Pattern.compile(data.getNationalPrefixForParsing());
        nationalNumber = Pattern.compile(data.getGeneralDesc().getNationalNumberPattern());
        lengths = lengthsIn(data);
        lengths.and(lengthsIn(dataOf(NUMBERS.getRegionCodeForCountryCode(data.getCountryCode()))));
    }

    static @Nullable DiallingPlan of(@Nullable String region) {
        return region != null && NUMBERS.getSupportedRegions().contains(region)
                ? BY_REGION.computeIfAbsent(region, DiallingPlan::new)
                : null;
    }

    /** Takes the digits as they are dialled inside the region. */
    @Nullable
    String fromDialled(String digits) {
        return digits.startsWith(countryCode) || exitCode.matcher(digits).lookingAt() ? null : fromNational(digits);
    }

    /** Takes the digits after the country code. */
    @Nullable
    String fromNational(String digits) {
        Matcher prefix = nationalPrefix.matcher(digits);
        int start = prefix.lookingAt() ? prefix.end() : 0;
        if (start > 0
                && (capturesDigits(prefix) || nationalNumber.matcher(digits).matches())) {
            return null;
        }
        // The parser shortens a long run of leading zeros.
        boolean isUsual = lengths.get(digits.length() - start) && !digits.startsWith("00", start);
        return isUsual ? "+" + countryCode + digits.substring(start) : null;
    }

    /** A carrier's code, or a local number that gains its area's. */
    private static boolean capturesDigits(Matcher prefix) {
        return prefix.groupCount() > 0 && prefix.group(prefix.groupCount()) != null;
    }

    private static BitSet lengthsIn(PhoneMetadata data) {
        var lengths = new BitSet();
        data.getGeneralDesc().getPossibleLengthList().forEach(lengths::set);
        data.getGeneralDesc().getPossibleLengthLocalOnlyList().forEach(lengths::clear);
        return lengths;
    }

    private static PhoneMetadata dataOf(String region) {
        return DefaultMetadataDependenciesProvider.getInstance()
                .getPhoneNumberMetadataSource()
                .getMetadataForRegion(region);
    }
}
