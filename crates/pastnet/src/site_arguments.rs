//! The options that `exhibit` and `total` share.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use pastnet_archive::Archive;
use pastnet_deployment::Deployment;
use pastnet_evidence::{Registry, RootFingerprint};
use pastnet_table::{Row, Table};

/// The `--site` and `--sites-file` options. Include them with `#[command(flatten)]`.
#[derive(clap::Args)]
pub struct SiteArguments {
    /// This site, with all its devices, past and present (repeatable)
    #[arg(long = "site", value_name = "ID", group = "selection")]
    sites: Vec<String>,
    /// The sites in a spreadsheet or CSV file, or in a file with one id per line
    #[arg(long, value_name = "FILE", group = "selection")]
    sites_file: Option<PathBuf>,
    /// The column of the file that holds the site ids
    #[arg(long, value_name = "NAME", default_value = "site")]
    id_column: String,
}

impl SiteArguments {
    pub fn is_empty(&self) -> bool {
        self.sites.is_empty() && self.sites_file.is_none()
    }

    /// Returns each site once, in the given order. Fails unless `registry` has all of them.
    pub fn list_sites(&self, registry: &Registry) -> Result<Vec<String>> {
        let sites = self.list_names(registry)?;
        let unknown = (sites.iter()).filter(|site| registry.list_site_sensors(site).is_empty());
        let messages = Vec::from_iter(unknown.map(|site| registry.describe_unknown_site(site)));
        ensure!(messages.is_empty(), messages.join("\n"));
        Ok(sites)
    }

    /// Like [`Self::list_sites`], with the names that `registry` lacks.
    pub fn list_names(&self, registry: &Registry) -> Result<Vec<String>> {
        let is_site = |name: &str| !registry.list_site_sensors(name).is_empty();
        let mut sites = self.sites.clone();
        if let Some(path) = &self.sites_file {
            sites.extend(
                self.read_sites_file(path, is_site)
                    .with_context(|| path.display().to_string())?,
            );
        }
        let mut seen_sites = BTreeSet::new();
        sites.retain(|site| seen_sites.insert(site.clone()));
        Ok(sites)
    }

    fn read_sites_file(&self, path: &Path, is_site: impl Fn(&str) -> bool) -> Result<Vec<String>> {
        let name = &self.id_column;
        let is_header =
            |row: &Row| row.contains_name(name) || row.contains_name(&format!("{name} id"));
        let table = Table::read_list(path, is_header, is_site).with_context(|| {
            format!("expected a column {name:?} (see --id-column) or one site id per line")
        })?;
        let suffixed = |error| table.find_column(&format!("{name} id")).map_err(|_| error);
        let column_index = match is_header(&table.header) {
            true => table.find_column(name).or_else(suffixed)?,
            false => 0,
        };
        let mut sites = Vec::new();
        for row in &table.rows {
            table.check_row_width(row)?;
            let site = row.get_cell(column_index);
            ensure!(!site.is_empty(), "line {}: the site id is empty", row.line);
            sites.push(site.to_owned());
        }
        ensure!(!sites.is_empty(), "the file lists no site");
        Ok(sites)
    }
}

/// The `--archive` and `--root` options. Include them with `#[command(flatten)]`.
#[derive(clap::Args)]
pub struct ArchiveArguments {
    /// Read this archive (a directory or s3://BUCKET/PREFIX) and contact no station
    #[arg(long, value_name = "LOCATION")]
    pub archive: Option<String>,
    /// Root fingerprint of the archive, so that no deployment directory is needed
    #[arg(long, value_name = "FINGERPRINT", requires = "archive")]
    pub root: Option<RootFingerprint>,
}

impl ArchiveArguments {
    /// Opens the archive at `location`, and returns it with its records and the deployment's,
    /// which may hold declarations that were made after the archive's last update.
    pub async fn open_archive(
        &self,
        location: &str,
        deployment_directory: &Path,
    ) -> Result<(Archive, Arc<Registry>)> {
        let mut registry = match self.root {
            Some(root) => Registry::new(root),
            None => Deployment::open(deployment_directory)?.load_published_registry()?,
        };
        let archive = Archive::open(location, registry.fingerprint())?;
        registry.insert_all(
            archive
                .load_registry()
                .await?
                .list_records()
                .cloned()
                .collect(),
        )?;
        Ok((archive, Arc::new(registry)))
    }
}
