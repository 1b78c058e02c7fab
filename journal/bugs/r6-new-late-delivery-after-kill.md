# New: an emulated phone could start a late delivery after it was killed

**Found by** a full run of the suite on a host that withheld a third of the processor time: `test_background_upload_ends_before_its_client` failed once. It has no script.

**Cause, by reading.** A kill cancels the late deliveries, and the client some iterations of the event loop later. An update that is saved in between starts another delivery. The failure was not reproduced.

**Fix.** A killed session plans no late delivery. The test is unchanged.

**Cost.** None. Only the emulator is affected.
