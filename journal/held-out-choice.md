# Which chats are held out

**Problem.** A client held out its fourth chat, and kept hashes of everything that it had trained, to choose another after a deletion. Five
bugs came from that history: copies, continuations, newest-first files, returning chats and edits each needed a case, and a wipe lost it all.
The last one had no fix: after an edit, the history could not tell a trained chat from a new one with the same first exchange.

**Choice.** A chat is held out if the SHA-256 of its first user message and the reply to it, without case and spacing, is a multiple of 10. A reply's
context includes that opening, so the same reply is on the same side in every copy, edit and continuation, on every device and in `fedlap eval`.

| Rejected | Why |
|---|---|
| The chat with the lowest hash | Every client would have one, but a deletion makes a trained chat the lowest |
| Only the first user message | An app whose chats all start with one instruction would have everything held out, one time in ten |
| A salt per client | It must be stored, and `eval` could not find the same chats |
| Training on held-out chats when there are no others | They would be evaluated once another chat arrives |

**Costs,** by calculation. A tenth of the chats is never trained, instead of one. A client with 13 chats has none held out with probability 0.25,
and one with a single chat cannot train with probability 0.1; it logs that. A rewritten opening makes another chat, which may change sides. So can
a chat that release 0.4.0 trained, which matters only for the evaluation of a continuation of that job.

A private job's evaluation draws up to 256 tokens from the held-out chats, anew for each round. The pairing makes a fixed example unnecessary, and its error would never average out.

## An application that opens every chat alike

A model tester found that such an application holds out nothing or, one time in ten, trains nothing on any phone. No function of one chat can fix that and also keep whole chats on one side:
a chat's side must survive its truncation to the opening.

I expected that holding out single replies, each by its own hash, would be the general answer. But a reply whose chat is otherwise trained looks better than it is.
[Two runs](experiments/training/held_out_unit.py) on SmolLM2 trained opposite halves of 200 chats without noise, so that each held-out reply was measured in both roles:

| Gain in nats after pass | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| The rest of its chat is trained | 0.671 | 0.471 | 0.162 | -0.240 |
| Its whole chat is held out | 0.642 | 0.441 | 0.044 | -0.290 |

That bias of 0.03 to 0.12 nats is at least the self-pause's margin, and would affect every application. So whole chats stay, and only the harmful case has a rule:
if a held-out opening begins most of a client's chats, with four different continuations, the second exchange decides. As a file grows, that only moves chats into training.
The reverse rule, for a trained opening, would hold out chats that were already trained; such a job's status says that no check is possible. An opening that loses its majority [holds out no trained chat](bugs/r6-K7-trained-chat-held-out.md), until deletions leave it fewer than four continuations.
