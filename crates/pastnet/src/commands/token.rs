//! `pastnet token`.

use std::process::ExitCode;

use anstream::{eprintln, println};
use anyhow::Result;
use pastnet_client::rows::{escape_csv, format_timestamp};
use pastnet_deployment::Deployment;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_gateway::{IssuedToken, Scope, TokenFile};

use crate::arguments::{DeploymentArgument, TypedTime, resolve_time};
use crate::connection::Connection;

const EXAMPLES: &str = "\
Examples:
  pastnet token issue --name observatory
  pastnet token issue --name north-district --attribute 'owner:North District' --expires 2028-01-01
  pastnet token issue --name counsel --site weir --site pump
  pastnet token revoke --name counsel

Run it on the gateway's machine. It takes effect at once. After the first token, every client needs one.";

/// Issue, revoke and list the tokens of the gateway
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Generate a token and print it. Without --site and --attribute it reads everything
    Issue {
        /// The holder's name
        #[arg(long)]
        name: String,
        /// Only the rows of these sites, also after a renaming
        #[arg(long = "site", value_name = "ID")]
        sites: Vec<String>,
        /// Only the rows that a sensor took while it had this attribute. One value of each name must match
        #[arg(long = "attribute", value_name = "NAME:VALUE", value_parser = parse_attribute)]
        attributes: Vec<(String, String)>,
        /// The end of its validity: RFC 3339, or a local date or time
        #[arg(long, value_name = "TIME")]
        expires: Option<TypedTime>,
    },
    /// Print every issued token's scope and state as CSV
    List,
    /// End a token, and the responses that it is receiving
    Revoke {
        /// The holder's name
        #[arg(long)]
        name: String,
    },
}

fn parse_attribute(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once(':').ok_or("expected NAME:VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let directory = &arguments.deployment.directory;
    let file = TokenFile::new(&Deployment::open(directory)?.get_gateway_directory());
    match arguments.action {
        Action::Issue {
            name,
            sites,
            attributes,
            expires,
        } => {
            let connection = Connection::open(directory)?;
            // A name can have passed to another site since this machine's last record.
            if !(sites.is_empty() && attributes.is_empty())
                && connection.refresh_registry().is_err()
            {
                eprintln!("A cell has no quorum, so the names are those that this machine knows.");
            }
            let registry = connection.client.get_registry();
            let scope = Scope::resolve(&registry, &sites, &attributes)?;
            let expires_at_ms = resolve_time(expires, registry.get_time_zone())?;
            let (is_first, is_unlimited) = (file.list_tokens()?.is_empty(), scope.is_unlimited());
            let token = file.issue_token(&name, scope, expires_at_ms, get_wall_time_ms())?;
            if is_first {
                eprintln!("Every client of the gateway now needs a token, also on this machine.");
            }
            if is_unlimited {
                eprintln!("This token reads all sites and stations.");
            }
            eprintln!("Only its hash is stored, so it cannot be shown again.");
            println!("{}", *token);
        }
        Action::List => {
            let tokens = file.list_tokens()?;
            println!("name,state,sites,attributes,issued_at,expires_at,revoked_at");
            for token in &tokens {
                println!("{}", format_row(token, get_wall_time_ms()));
            }
        }
        Action::Revoke { name } => {
            file.revoke_token(&name, get_wall_time_ms())?;
            println!("Revoked the token {name:?}.");
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn format_row(token: &IssuedToken, now_ms: u64) -> String {
    let state = match token.revoked_at_ms {
        Some(_) => "revoked",
        None if token.is_valid(now_ms) => "valid",
        None => "expired",
    };
    let attributes = (token.scope.attributes.iter())
        .flat_map(|(name, values)| values.iter().map(move |value| format!("{name}:{value}")));
    let texts = [
        token.name.clone(),
        state.to_owned(),
        Vec::from_iter(token.scope.sites.values().cloned()).join(";"),
        Vec::from_iter(attributes).join(";"),
    ];
    let times = [
        Some(token.issued_at_ms),
        token.expires_at_ms,
        token.revoked_at_ms,
    ]
    .map(|time_ms| time_ms.map(format_timestamp).unwrap_or_default());
    Vec::from_iter(texts.iter().map(|text| escape_csv(text)).chain(times)).join(",")
}
