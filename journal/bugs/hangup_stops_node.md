# SIGHUP stopped a node without a message

**Found by** a developer (a model). Log rotation and a closed terminal send that signal.

**Cause.** Only SIGINT and SIGTERM were handled. systemd counts an exit by SIGHUP as clean, so `Restart=on-failure` left the node stopped.

**Fix.** A node logs `signal_ignored` and goes on. It has nothing to reload: the unit has no `ExecReload`, and the log goes to standard error. Commands of
the CLI, except the archiver (`hangup_stops_archiver.md`), still end at the signal.

**Test.** `tests/regressions/operations/hangup_stops_node.py`.
