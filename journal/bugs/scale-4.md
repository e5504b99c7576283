# scale-4: a client that reconnects through an isolated relay resets its streams

Status: fixed

Found by a model tester with 400 clients: 8 to 33 of them reset their streams 0.1 to 0.9 s after their return. It is [history-1](history-1.md), which has the cause, the fix and the test.
