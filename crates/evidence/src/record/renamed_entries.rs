//! The entry of a series record under the later names of its site and variable.

use std::sync::OnceLock;

use super::{Record, SeriesEntry};

/// An append-only list, so that its entries can be borrowed for as long as their record.
#[derive(Default)]
pub(super) struct RenamedEntries(OnceLock<Box<(SeriesEntry, RenamedEntries)>>);

impl Record {
    /// Returns [`Self::get_series_entry`] with the names `site` and `variable`.
    pub fn get_renamed_entry(&self, site: &str, variable: &str) -> Option<&SeriesEntry> {
        let signed = self.get_series_entry()?;
        let (mut entry, mut remaining) = (signed, &self.0.renamed_entries);
        while entry.site != site || entry.variable != variable {
            let node = remaining.0.get_or_init(|| {
                let renamed = SeriesEntry {
                    site: site.to_owned(),
                    variable: variable.to_owned(),
                    ..signed.clone()
                };
                Box::new((renamed, RenamedEntries::default()))
            });
            (entry, remaining) = (&node.0, &node.1);
        }
        Some(entry)
    }
}
