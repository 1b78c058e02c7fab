# Tokens for wrong ids from a valid CSV table

**Found by** a model tester of training. A semicolon or a line break in another column's cell, or a `#` in the first, added or lost clients. A table with only
an `owner` column got a token for "owner", and a UTF-16 list was refused without the cause.

**Cause.** The reader split the text into lines first, and chose a delimiter for each. Any of several column names could be taken for the ids.

**Fix.** `client_lists.py` takes the delimiter from the header and runs one strict CSV reader. A table needs a column `client_id` or `device_id`, since `id`, `phone` or
`device` could be a row's number, a telephone number or a model. A row whose cells could be shifted is refused.

**What cannot be known.** A list of `alice` and `bob` has the form of a header and one id. It is refused in a `.csv` file, and if its first word is a common column name.
Requiring a header everywhere would have broken the documented plain list.

**Tests.** `tests/operations/test_provisioning.py`: `the_header_of_a_list_of_devices_is_no_device`, `invalid_list_of_devices_writes_no_profile`,
`a_csv_file_needs_a_header_unless_it_starts_with_a_numbered_id`. The new cases of each fail on 4d3e2e4; two that asserted the guesses now have a header. The original script passes.
Of 57 variants of two lists, as spreadsheets and editors save them, 49 gave the same ids and 8 a refusal.

**Cost.** Tables with another name for the column need a new header.
