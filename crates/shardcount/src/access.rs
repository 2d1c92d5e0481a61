//! `shardcount token` and `shardcount revoke`: letting clients in, and shutting clients and peers out.

use clap::{Subcommand, ValueEnum};
use serde::Serialize;
use serde_json::json;

use crate::config::mark_revoked;
use crate::connect::{Connect, block_on};

#[derive(clap::Args)]
pub struct TokenArgs {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Subcommand)]
enum Action {
    /// Print a new token. It cannot be shown again
    Create {
        name: String,
        #[arg(long)]
        role: Role,
    },
    /// Show each token's name and role
    List,
    /// Make a token worthless. The one that the cluster was founded with is named root
    Revoke { name: String },
}

#[derive(Clone, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
enum Role {
    /// Queries only
    Read,
    /// Appends only
    Append,
    /// Everything
    Admin,
}

pub fn token(args: TokenArgs) -> anyhow::Result<()> {
    let text = |value: &serde_json::Value| value.as_str().unwrap_or_default().to_owned();
    block_on(async {
        let client = args.connect.client()?;
        match args.action {
            Action::Create { name, role } => {
                let reply = client.post_once("/v1/tokens", &json!({"name": name, "role": role})).await?;
                crate::output::hand_over(&text(&reply["token"]))?;
            }
            Action::List => {
                for token in client.get("/v1/tokens").await?["tokens"].as_array().into_iter().flatten() {
                    println!("{:<8}{}", text(&token["role"]), text(&token["name"]));
                }
            }
            Action::Revoke { name } => {
                drop(client.post_once("/v1/tokens/revoke", &json!({"name": name})).await?)
            }
        }
        Ok(())
    })
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    /// The stolen peer, such as p7
    #[arg(value_name = "PEER")]
    stolen: String,
    // Off by default, so that a mistyped id is not reported as revoked. Turn it on for a stolen peer that status
    // does not list. There is nothing to measure. See journal/bugs/53-revoked-peer-gets-in.md.
    /// Take an id that status does not list: of a peer that was removed, or was invited and has yet to join
    #[arg(long)]
    unlisted: bool,
    #[command(flatten)]
    connect: Connect,
}

pub fn revoke(args: RevokeArgs) -> anyhow::Result<()> {
    // Peers take p07 for p7, and cluster.json has only the latter.
    let number = args.stolen.strip_prefix('p').and_then(|number| number.parse().ok());
    let Some(stolen) = number.map(|number| net::PeerId(number).to_string()) else {
        anyhow::bail!("name the peer as status does, such as p7");
    };
    block_on(async {
        // The thief holds that peer's certificate, and must not be handed an administrator's token.
        let client = args.connect.client_without(Some(&stolen))?;
        // Nor by any later command, even if this one fails.
        if let Some(path) = args.connect.description() {
            match mark_revoked(&path, &stolen) {
                Ok(true) => {
                    eprintln!("Commands that are given {} no longer ask {stolen}.", path.display())
                }
                Ok(false) => eprintln!("{} does not list {stolen}, so it is left as it is.", path.display()),
                Err(error) => eprintln!("Take {stolen} out of {} by hand: {error:#}.", path.display()),
            }
        }
        let action = if args.unlisted { "revoke-unlisted" } else { "revoke" };
        // It may be done twice, so a frozen peer need not be waited for.
        client.post(&format!("/v1/peers/{stolen}/{action}")).await?;
        println!("{stolen} is cut off for good, and its fragments will be rebuilt on other peers.");
        println!(
            "Its certificate still passes with clients: take its address out of them all, and out of every copy of cluster.json."
        );
        Ok(())
    })
}
