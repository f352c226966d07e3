# What an error says about a write

**Problem.** Four places chose codes and labels, each for its own kind of command. Drivers act on the labels, so a wrong one made PyMongo commit half of a
transaction, and made it report an applied write as refused.

**Design.** `src/router/protocol/client_error.cc` derives the code and every label from the error, its `outcome_unknown`, the kind of command, and whether the
client's own deadline has passed. The rules come from the sources of PyMongo 4.18 and the Node.js driver 7.10:

| The driver | So the router |
|---|---|
| Repeats any one command after `SystemOverloadedError` with `RetryableError`, on another router, and may add `startTransaction` | Never gives a transaction's statement `RetryableError` |
| Reports a retry's error in place of the first attempt's, unless it has `NoWritesPerformed` | Adds that label to each refusal for overload, also of a handshake or a commit |
| Reports a handshake's error as that of the commit for which it connected, and begins each repetition of a commit without its earlier errors | Adds `UnknownTransactionCommitResult` to the temporary errors of commits and handshakes |
| Ignores the error of an abort | Serves aborts and commits above `max_running_command_count` |
| Repeats a transaction after `TransientTransactionError`, with the same `maxTimeMS` | Answers 50 once a statement has waited for that long |

**Options that lost.**

- Keeping `RetryableError` on a statement with `startTransaction`, as the tester proposed. The Node.js driver sends that field with every statement until the first reply, so by its source,
  one of two concurrent statements could start the number again on another router. The label saved only a call of the application's callback.
- Closing a connection above `max_connection_count` without a reply. The driver would then report an unknown outcome for a write that it never sent.
- Answering 262 to every retryable write on a full disk. That is always safe, but drivers send nearly all writes so, and the application would never see 14031.

**Limit.** A shard without disk space cannot record its refusal. So 14031 covers the attempts that had arrived, and not one that is still in the network.
