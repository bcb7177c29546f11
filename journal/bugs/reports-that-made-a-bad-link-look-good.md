# Reports that made a bad link look good

**Found by** a model-run test of the operator's tools on 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| On a clean link, `linktest` printed `loss_percent = 0.1` and `burst_ms = 0` | It printed what minutes of probes had seen | It never prints less than the defaults |
| A link that was dark for 1 s in every 2.5 s showed as "2.0% of 2.0%" | Bursts were left out of the loss, and held against nothing | Three bursts in a minute that are over twice the budget's are over budget. A single outage is not, since it has its own state |
| A historian that was halted on lost WAL showed "Holes: none" | Only holes under repair were counted | It shows "lost" |
| After the fleet page sorted itself, Enter opened another historian | The page reuses its elements by position | The focus follows the link's address |

**Cost.** On a link that is really clean, the printed settings spend the default's share on protection.

**Tests.** `test_misleading_reports.py`, `LinkMeterTest.BurstsThatAreTooLongCountOnceTheyRecur`, and `test_fourteen_historians_in_every_state`.
`LinkSurvey.SaysWhenTheLinkWasNeverFull` had the old settings as its expected text.
