# Tests that 0.5.0 replaced, and whether each is as strict

A model that wrote none of these changes read the old and the new test, and the code where that was needed. It ran them only where it says so.
"Unasked" ones came from reading the diff of all tests against fead3195. Changes of imports and of constructors' arguments are left out.

| Test | Change | Verdict |
|---|---|---|
| `TopicChangesTest` (745a6220) | A refusal is made retriable by the link's state, not by its words | As strict. All five kinds of answer and both outcomes remain, and another link's refusal is now the case of a writer's own policy. Three races are new. A flip there and back during one request is not tested |
| `PaceTest`, `ActivityTest` (689b0dbf, unasked) | The standby's pacing and its connection for quiet partitions are gone | Fair. The rules that remain, on a backlog and on heavy traffic, are still tested. `WindowTest` and `LanesTest` take over the slow writer |
| `AwkwardTopicsIT` (689b0dbf, unasked) | Quiet partitions must now get no connection; a huge batch must hold up no partition | As strict, and the second is stricter |
| `permissions/wide_grants_and_own_topics.py` (ea431f5c) | `check` must now fail while only the writer closes some transactional IDs | Stricter on `check`. But the lack of a placeholder was asserted only after the standby had got an ACL of its own; its author was asked to assert it before too |
| `replay/backup_behind_a_cut_line.py` (e215bc5d, unasked) | The writer no longer outlives its backup by ten seconds | Stricter |
| `CasesIT` (52397e1a, unasked) | `run-tests` runs the cases | The same cases and the same meaning of their exit codes |
| `links/restored_topic_torn.py` | The line is cut before the deletion, which would otherwise wait | As strict: every old demand on the standby's copy stays, and the writer's own copy and offset are new |
| `replay/topics_around_a_rejoin.py` | The old writer now also keeps `credits` | As strict: the list is still compared exactly |
