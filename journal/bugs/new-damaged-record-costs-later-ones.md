# A damaged record of a JSON array cost all later ones

**Found by** a model tester of chat files, as a lead. In an array on one line, which is what `json.dump` writes, a client dropped every record after a damaged one, and logged one invalid line.
With a missing `]}` the rest passed for an incomplete last record, also in `eval`. So did the only record after a cut first line.

**Cause.** After an error, the splitter looked for the next record only at the start of a line.

**Fix.** It also looks inside lines. A later object is a record if it is a dialogue, or if its list is not followed by a key or the end of an enclosing object.

**Wrong guesses.** The first attempt searched only the damaged record's first line. Of 3,000 random damages to arrays of five records, 598 still lost a neighbour, mostly where an indented record begins with `}, {`.
It also took minutes for 20,000 `null` elements, so such parts now count towards the limit of 1,000 errors. Now 233 lose one neighbour, all in files with no separator between the records. None loses more.

**Tests.** `tests/training/test_chats.py`: `a_damaged_record_costs_no_later_one_of_its_line`, `..._that_begins_on_its_last_line` and `the_only_record_after_a_cut_first_line_is_read` lose records without the fix.

**Cost.** An array of 40,000 records on one line, 300 of them damaged, takes 3.7 s to read. A valid file takes the same path as before.
