//! The false statements that the templates before exhibit version 5 make about some exhibits.

use super::facts::Facts;
use crate::totals::TotalKind;

/// Describes each statement of `template` that `facts` contradict.
pub(super) fn list_misstatements(template: &str, facts: &Facts<'_>) -> Vec<String> {
    let mut causes = Vec::new();
    let mut forked = (facts.sensors.iter()).filter(|sensor| {
        (sensor.findings.stretches.iter()).any(|stretch| stretch.reason == "conflict")
    });
    if facts.header.totals.is_some()
        && template.contains("Those verified readings count in the volume")
        && forked.clone().next().is_some()
        && forked.all(|sensor| !sensor.is_totalled)
    {
        causes.push(
            "says that the volume depends on a forked device, which it does not use".to_owned(),
        );
    }
    for sensor in &facts.sensors {
        let (name, findings) = (&sensor.findings.sensor, sensor.findings);
        if (sensor.descriptions.iter()).any(|description| {
            (template.contains("sensor.coordinates")
                && description.coordinates != sensor.coordinates)
                || (template.contains("sensor.attributes")
                    && description.attributes != sensor.attributes)
        }) {
            causes.push(format!(
                "gives sensor {name:?} a position or an attribute that it did not have in the period"
            ));
        }
        let [count, period_count] =
            [&findings.stretches, &findings.period_rows.stretches].map(|stretches| {
                stretches
                    .iter()
                    .map(|stretch| stretch.row_count)
                    .sum::<u64>()
            });
        if facts
            .header
            .totals
            .as_ref()
            .is_some_and(|totals| totals.kind == TotalKind::Counter)
            && count > period_count
        {
            causes.push(format!(
                "counts {} unverified rows of sensor {name:?} from outside the period",
                count - period_count
            ));
        }
    }
    let states_none = facts.sites.iter().all(|site| site.missing_ms == 0);
    for site in facts.sites.iter().filter(|_| states_none) {
        let lacks_values = site.period.valueless_row_count > 0 || site.period.relabelled_ms > 0;
        if lacks_values
            && site.totals.is_some_and(|totals| {
                totals.whole.covered_ms < totals.whole.to_ms - totals.whole.from_ms
            })
        {
            causes.push(format!(
                "says that nothing is missing, although site {:?} lacks values of its total's variable",
                site.name
            ));
        }
    }
    (causes.into_iter())
        .map(|cause| format!("under a corrected rule, the report {cause}"))
        .collect()
}
