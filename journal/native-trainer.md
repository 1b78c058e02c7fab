# The native client's trainer, and the engine on a phone's cores

All figures are from a busy AMD Zen 5 server with AVX-512 VNNI, on the job of `benchmarks/native_trainer.py` at block 14.
"SmolLM2" is SmolLM2-135M as Q4_0, and "3B" is Llama 3.2 3B's layout with random Q4_0 weights. Nothing ran on a phone.

## Clang

Android and iOS build with clang, under which the engine failed with `-Werror`. Clang vectorises a float maximum only if it may assume that no value is a NaN.
`find_maximum` now uses the vector type. Clang 19 also warns inside libstdc++ 12's `std::stable_sort`, so a `std::multiset` orders the examples.

Alternating runs could not rank the builds: one binary gave 742 to 938 tokens a second, depending on the load of the core's other hardware thread.
Running the builds at the same time on one core gives them the same conditions.

| SmolLM2, tokens per CPU second | AVX-512 VNNI, three runs | AVX2, one run |
|---|---|---|
| GCC 12 | 917, 891, 887 | 259 |
| Clang 19, scalar maximum | 916, 888, 889 | |
| Clang 19 | 945, 958, 962 | 280 |

For aarch64 there is only the disassembly. Clang's matrix product has fewer instructions than GCC's: 944 against 1,098 with `sdot`, and 821 against 922 with `smmla`.

## Unequal cores

Threads already took tasks from one queue, but a pass has thousands of barriers, often after only 5 to 8 tasks. A slow thread that takes one of the last tasks delays all others.
So a slow thread could make a step slower than it is without that thread.

The pool now measures each thread's time per task, relative to the fastest thread's. A thread leaves the remaining tasks to the faster ones if they would finish them all before it finishes one.
The tasks are the same as before, so the update had the same digest in all runs below.

A timer signal slows one worker: after every 100 µs it spins for 200 or 500 µs. The signal's own cost makes the worker somewhat slower than stated.
The table has tokens a second under clang, in three alternating runs.

| Model | Threads | Before | After | After, with tasks of 64 rows or columns |
|---|---|---|---|---|
| SmolLM2 | 1 | 903, 854, 1025 | 977, 835, 1132 | 1000, 1063, 1005 |
| | 2 | 1373, 1438, 1581 | 1448, 1528, 1503 | 1951, 1654, 1529 |
| | 2, one 3 times slower | 839, 820, 664 | 983, 734, 878 | 907, 811, 853 |
| | 2, one 6 times slower | 554, 563, 603 | 763, 851, 911 | 765, 777, 883 |
| | 3 | 2091, 2126, 1783 | 1716, 2104, 1976 | 2060, 1706, 1750 |
| | 3, one 3 times slower | 1140, 1109, 1292 | 1713, 1552, 1769 | 1533, 1746, 1720 |
| | 3, one 6 times slower | 742, 886, 746 | 1209, 1308, 1416 | 1240, 1064, 1245 |
| 3B | 1 | 52, 58, 55 | 64, 60, 55 | 63, 48, 61 |
| | 2 | 113, 104, 96 | 111, 113, 95 | 98, 100, 85 |
| | 2, one 3 times slower | 61, 63, 63 | 69, 70, 64 | 72, 69, 64 |
| | 2, one 6 times slower | 60, 56, 56 | 57, 63, 59 | 55, 61, 65 |
| | 3 | 146, 139, 141 | 142, 142, 133 | 156, 122, 141 |
| | 3, one 3 times slower | 102, 98, 99 | 104, 95, 113 | 102, 109, 112 |
| | 3, one 6 times slower | 86, 83, 82 | 111, 103, 107 | 111, 103, 98 |

On 3B, three threads with one slow one now reach the sum of their speeds: 141 x 2.17 / 3 = 102. On SmolLM2 a slow thread still costs about 10% compared with omitting it, because that model's products have as few as 5 tasks.
Smaller tasks gained nothing that exceeds the noise, so they were not kept. Running a task twice was not tried, because tasks accumulate in place.

The first simulation used a periodic timer of 200 µs. At a factor of 6 the signal's cost took almost all of the remaining 33 µs, and overstated the gain.

## The tokenizer comes from the GGUF header

The plan was to parse the job's `tokenizer.json`. But for a GGUF job that file is derived from the header, with only five pre-tokenizers and SentencePiece, and without NFC.
Reading the header needs no 9 MB download and no regular-expression library, and the operator cannot change the tokenizer of a phone's own file.
The patterns are written as functions, over character classes that a script takes from `tokenizers`. PCRE2's classes had differed on 9,393 code points.

| One thread | Native | `tokenizers` 0.23 |
|---|---|---|
| Loading 128,000 tokens | 0.19 s | 0.44 s |
| Dialogues; source code | 4.6; 5.2 MB/s | 1.3; 1.5 MB/s |
| 2^20 spaces; 2^20 times `a` | 2.1; 3.5 MB/s | 1.5; 2.3 MB/s |

The tokens were equal on all four, also with SmolLM2's own vocabulary. The tests of the other families use small trained vocabularies, because their models' files were not available.

## Beside the Python client

[sdk/README.md](../sdk/README.md#measurements) has the figures. Both clients spend their time in the same engine, so their speeds are equal within the noise.
On real chats the native trainer first seemed 3 to 5% slower on 3B (51.3, 51.6, 55.6 against 53.0, 54.3, 57.6). The two had drawn different chats, and the difference vanished with chats of equal length.

## Kotlin

The tests use Debian's Kotlin 1.3, which needs no second package manager. The sources also compiled once with Kotlin 2.3, without warnings.
OkHttp refuses the ALPN name `fedlap-idle`, but with its TLS extensions turned off it leaves ALPN to the socket factory. So the protocol needed no other marker for idle check-ins.

## Two large inputs

- The held-out hash first used `utf8proc_map`, which orders combining marks in quadratic time. A pasted text with 80,000 marks took 28 s at each start. The marks are now grouped by class.
- The first dataset kept no tokens, because encoding is fast. But a chat of 1 MB took 2 s for each of its 416 windows. Segments of 8 or more windows are now cached.
