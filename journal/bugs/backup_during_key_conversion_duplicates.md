# A backup during the key conversion held a document twice

**Found by:** A tester of open leads (a model).

**Symptom:** A backup taken after the upgrade from b21c06d verified, had 12,001 of 12,000 documents, and did not restore.

**Cause:** The conversion stored a document under its new key and removed the former key in two log entries, and a cut could fall
between them.

**Fix:** The former index entries go first. One entry then stores the document under its new key and removes the former key. A
successor can repeat either step, because the document stays under its former key until that entry.

**Test:** `tests/regressions/leads/backup_during_key_conversion_duplicates.py`.
