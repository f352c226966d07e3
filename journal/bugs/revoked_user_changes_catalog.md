# A dropped user's running command changed the catalog

**Found by:** A tester of access control (a model).

**Symptom:** An `$out` emptied its target 14 s after its user was dropped. A paused router created users with the role `root` for a dropped one.

**Cause:** The router confirmed the user once, at a command's first call, and the config service checked nothing.

**Fix:** `CommandIdentity` carries `users_version`. `CommandRunner` refuses a stale one before every plan, in the step that would start the command, so
neither a pause nor a wait for another operation lets it through. `call_config` then reloads the users, authorizes again and repeats the request. A command that
has started is never refused, so a user who drops itself still gets the outcome. It costs one more round trip after an unrelated revocation. An older config
primary ignores the field, which leaves the former protection.

**Tests:** `tests/regressions/access/revoked_user_changes_catalog.py`.
