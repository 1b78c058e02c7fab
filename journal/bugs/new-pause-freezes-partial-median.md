# A resumed job discarded the later reports of a recorded loss

**Found by** a model tester of the repeated loss reports, which caused it. Three fast clients of a plain job reported a held-out loss of 5 before a pause, and four slow ones 2 after it.
The history kept 5 for that version.

**Cause.** A new leader ignores reports for a recorded median, because it may receive only some of them. A resumed job's runner did so too, although it inherits all earlier reports.

**Fix.** It also inherits which medians an earlier leader recorded. The tester's job now records 2, from seven reports.

**Second cause.** A client took an evaluation that the pause had interrupted for finished. It now repeats it, if that version is still installed.

**Test.** `before_and_after_a_pause` in `tests/coordinator/test_report_retention.py` fails without the fix.
`evaluation_that_a_pause_interrupted` in `tests/client/test_machine.py` fails without the second fix.

**Cost.** None.
