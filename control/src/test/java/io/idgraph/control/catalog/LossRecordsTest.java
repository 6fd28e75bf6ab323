package io.idgraph.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.CensusResult;
import io.idgraph.control.api.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class LossRecordsTest {
    private static final int TENANT = 7;

    private final LossRecords records = new LossRecords();

    @Test
    void aLaterCensusKeepsHowFarATenantThatIsSetAsideHadGot() {
        take(new Verdict(1, 34, 900, "the archive has more"));
        take(new Verdict(2, 34, 81, "it was set aside"));

        assertThat(records.verdictOn(TENANT)).isEqualTo(new Verdict(2, 34, 900, "it was set aside"));
    }

    private void take(Verdict verdict) {
        records.askForCensus(1);
        var finding = new CensusResult.Finding(TENANT, 0, 1, 1, 0, List.of(1), verdict);
        assertThat(records.endCensus(new CensusResult(verdict.census(), List.of(finding), List.of(), true, 0)))
                .isTrue();
        records.release();
    }
}
