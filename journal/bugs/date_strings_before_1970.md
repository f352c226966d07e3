# `$toDate` rounded old dates differently, and refused a zone after a date

**Found by** a developer who read the parser (a model).

**Symptom:** `1969-12-31T23:59:59.9995Z` gave -1 ms, and 0 on MongoDB 7.0.34. `2024-02-29 +01:00` failed with code 241.

**Cause:** The parser dropped the digits after the third, and took every space after a date for the start of a time.

**Fix:** It reads six digits and rounds the instant toward 1970. Spaces may precede a time or a zone. As in MongoDB, an hour alone needs
the `T`. MongoDB also reads the fraction as a double, so `.1229999999999999999` is 123 ms there; that is not copied.

**Tests:** `iso_date_test.cc`, with answers recorded on MongoDB.
