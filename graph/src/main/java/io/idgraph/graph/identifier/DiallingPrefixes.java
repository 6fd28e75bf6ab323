package io.idgraph.graph.identifier;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.Phonemetadata.PhoneMetadata;
import com.google.i18n.phonenumbers.metadata.DefaultMetadataDependenciesProvider;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the regions that read digits in a way of their own, since converting a number in all 245 is too slow. */
final class DiallingPrefixes {
    private record Prefix(Pattern pattern, boolean leadsAbroad, List<String> regions) {
        /** Dropping a leading 0 is no way of its own. */
        boolean changes(String digits) {
            Matcher match = pattern.matcher(digits);
            return match.lookingAt() && (leadsAbroad || !match.group().equals("0"));
        }
    }

    private static final List<Prefix> ALL = load();

    private DiallingPrefixes() {}

    static Stream<String> regionsThatChange(String digits) {
        return ALL.stream()
                .filter(prefix -> prefix.changes(digits))
                .flatMap(prefix -> prefix.regions().stream())
                .distinct();
    }

    private static List<Prefix> load() {
        var source = DefaultMetadataDependenciesProvider.getInstance().getPhoneNumberMetadataSource();
        Map<String, List<String>> abroad = new HashMap<>();
        Map<String, List<String>> atHome = new HashMap<>();
        for (String region : new TreeSet<>(PhoneNumberUtil.getInstance().getSupportedRegions())) {
            PhoneMetadata metadata = source.getMetadataForRegion(region);
            // A call abroad names its country, so one region with that prefix will do.
            abroad.putIfAbsent(metadata.getInternationalPrefix(), List.of(region));
            if (metadata.hasNationalPrefixForParsing()) {
                atHome.computeIfAbsent(nationalPrefixOf(metadata), _ -> new ArrayList<>())
                        .add(region);
            }
        }
        return Stream.concat(prefixesOf(abroad, true), prefixesOf(atHome, false))
                .toList();
    }

    private static String nationalPrefixOf(PhoneMetadata metadata) {
        int country = metadata.getCountryCode();
        // All 25 regions of North America read a whole number as it would be read with a plus.
        String unless = country == 1 ? "(?!1\\d{10}$)" : "";
        // A local number, as in Jersey, gains its area code after the country code too.
        String code = metadata.hasNationalPrefixTransformRule() ? "(?:" + country + ")?" : "";
        return unless + code + "(?:" + metadata.getNationalPrefixForParsing() + ")";
    }

    private static Stream<Prefix> prefixesOf(Map<String, List<String>> regions, boolean leadAbroad) {
        return regions.entrySet().stream()
                .map(entry -> new Prefix(Pattern.compile(entry.getKey()), leadAbroad, entry.getValue()));
    }
}
