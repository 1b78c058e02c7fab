# A coordinator ignored a correction of its clock

**Found by** a model tester of the core. A coordinator that had started with a wrong clock kept writing wrong commit times after the clock was corrected, and status reported nothing.

**Cause.** The leader's clock is monotonic, and took its offset from the Unix time once per process.

**Fix.** A leader ends its term when the system clock has moved by over five minutes, and each term begins with the corrected offset. Changing it within a term would move the deadlines; a new term already tolerates its predecessor's clock.

**Test.** `test_commit_times_follow_a_clock_that_is_corrected_after_the_start` fails in both directions without the fix.

**Cost.** One election for each such change, also after the machine has been suspended.
