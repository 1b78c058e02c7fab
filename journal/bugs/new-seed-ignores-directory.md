# `fedlap client --directory X seed` ignored X

**Found by** a model tester of the client, by reading. The command seeded `./fedlap-client`, and the client then downloaded the model.

**Cause and fix.** The group and the subcommand each have the option. The group's value is now the subcommand's default.

**Test.** `tests/client/test_command.py`: `seed_uses_a_directory_that_is_given_before_it`, which fails without the fix.

**Cost.** None on the data path.
