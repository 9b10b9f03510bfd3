//! The list of the exhibits that a deployment directory and its gateway have made.

use pastnet_client::rows::format_timestamp;
use pastnet_deployment::Deployment;
use pastnet_evidence::{Declaration, Record, RecordBody, Registry};
use pastnet_exhibit::{ExhibitEntry, ExhibitList};

use crate::connection::Connection;
use crate::declaration::describe_names;

/// Follows every list of exhibits. No record names an exhibit, so no list can be complete.
pub const PARTIAL_LIST_NOTICE: &str = "This list is partial: it has only the exhibits made with this \
    deployment directory or its gateway, and none from another machine or from an archive alone.";

pub fn open_exhibit_list(deployment: &Deployment) -> ExhibitList {
    ExhibitList::new(
        deployment.get_directory(),
        &deployment.get_gateway_directory(),
    )
}

/// Returns one line that starts with the exhibit's id.
pub fn describe_exhibit(entry: &ExhibitEntry) -> String {
    let names: Vec<String> = entry
        .sensors
        .iter()
        .map(|sensor| sensor.name.clone())
        .collect();
    let mut text = format!(
        "{}  made {}, {}, to {:?}",
        entry.id,
        format_timestamp(entry.created_at_ms),
        describe_names("sensor", &names),
        entry.destination
    );
    for (label, value) in [
        ("case", &entry.case_reference),
        ("preparer", &entry.preparer),
    ] {
        if !value.is_empty() {
            text += &format!(", {label} {value:?}");
        }
    }
    text
}

/// Returns the declaration that `record` makes or withdraws.
fn find_declaration<'a>(registry: &'a Registry, record: &'a Record) -> Option<&'a Declaration> {
    match record.get_body() {
        RecordBody::Declaration(declaration) => Some(declaration),
        RecordBody::Withdrawal(withdrawal) => {
            find_declaration(registry, registry.get_record(&withdrawal.declaration)?)
        }
        _ => None,
    }
}

/// Names the exhibits whose recipients should learn of `records`.
pub fn print_affected_exhibits(connection: &Connection, records: &[Record]) {
    let registry = &connection.client.get_registry();
    let declarations: Vec<_> = (records.iter())
        .filter_map(|record| find_declaration(registry, record))
        .collect();
    print_exhibits(&connection.deployment, |entry| {
        (declarations.iter()).any(|declaration| entry.is_affected_by(registry, declaration))
    });
}

/// Names the exhibits for which `is_affected` returns true.
pub fn print_exhibits(deployment: &Deployment, is_affected: impl Fn(&ExhibitEntry) -> bool) {
    let mut entries = match open_exhibit_list(deployment).list_entries() {
        Ok(entries) => entries,
        Err(error) => return tracing::warn!("the affected exhibits are unknown: {error:#}"),
    };
    entries.retain(is_affected);
    match entries.is_empty() {
        true => eprintln!("No listed exhibit is affected."),
        false => {
            eprintln!("Affected exhibits; send each recipient the output of `pastnet records ID`:")
        }
    }
    for entry in &entries {
        eprintln!("  {}", describe_exhibit(entry));
    }
    eprintln!("{PARTIAL_LIST_NOTICE}");
}
