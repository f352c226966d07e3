# An emptied config service raised no critical alert

**Found by:** A tester who followed other testers' leads (a model).

**Symptom:** Routers refused uncached collections, but no critical rule fired.

**Cause:** The primary published one series per registered shard, and so none.

**Fix:** The primary publishes `waybill_catalog_available`, on which `WaybillCatalogLost` fires.

**Test:** `tests/regressions/leads/emptied_config_raises_no_alert.py`.
