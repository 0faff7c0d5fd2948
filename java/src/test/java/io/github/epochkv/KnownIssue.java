package io.github.epochkv;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

/** Marks the tests of open bugs as expected failures. docs/known-issues.md lists each such test. */
final class KnownIssue {
    private KnownIssue() {
    }

    /** Fails unless hasSymptom is true, or the reverse if EPOCHKV_XFAIL_DISABLE is set. After a fix, assertFalse replaces it. */
    static void expectSymptom(boolean hasSymptom, String description) {
        if (System.getenv().getOrDefault("EPOCHKV_XFAIL_DISABLE", "").isEmpty()) {
            assertTrue(hasSymptom, "the expected failure did not occur: remove the test's mark, and its known issue in docs/known-issues.md");
        } else {
            assertFalse(hasSymptom, description);
        }
    }
}
