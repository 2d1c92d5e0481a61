//! The console's files, which are built into the program from `crates/front/console`.
//!
//! They are the same in every cluster, so they are served without a token. Whatever the page shows, it gets from the
//! public interface with its user's token. Where tokens are not taken, for want of TLS, the page is not served either.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

/// Nothing inline, nothing from or to another origin, and no string may be parsed as markup or code.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! files {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!("../../console/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = files![
    "index.html",
    "page.css",
    "icon.svg",
    "api.js",
    "change.js",
    "chart.js",
    "dom.js",
    "editor.js",
    "history.js",
    "main.js",
    "map.js",
    "picture.js",
    "query.js",
    "schema.js",
    "share.js",
    "statement.js",
    "table.js",
    "zone.js",
    "vendor/libraries.min.js",
    "vendor/licenses.txt"
];

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |router, &(name, content)| {
        let headers = [
            (CONTENT_TYPE, content_type(name)),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (REFERRER_POLICY, "no-referrer"),
            // After an upgrade a browser must not mix old files with new.
            (CACHE_CONTROL, "no-cache"),
        ];
        let path = if name == "index.html" { "/".to_owned() } else { format!("/console/{name}") };
        router.route(&path, get(async move || (headers, content)))
    })
}

fn content_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/plain; charset=utf-8",
    }
}
