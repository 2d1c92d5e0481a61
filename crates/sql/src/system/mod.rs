//! `pg_catalog` and `information_schema`, and the functions that tell a client about its session.
//!
//! They are rewritten into plain SQL before anything is bound: a system table into a view over `VALUES` (`views`), and a
//! function into an expression (`functions`). So they are run, checked and limited like any other query, and can
//! reach no row of a table. A statement that names none of them is not touched.

mod empty;
mod functions;
mod views;

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Query, Select, SelectItem, TableFactor, VisitMut, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

pub(crate) use self::empty::Ctes;
pub(crate) use self::functions::identifier;
pub(crate) use self::views::check_new_name;
use crate::syntax::{default_name, folded, is_keyword, spelled_operator};
use crate::{Session, SqlError, Tables};

/// How much SQL the rewriting of one statement may write.
const MAX_WRITTEN_BYTES: usize = 1 << 20;

/// Whether a statement may have anything to rewrite.
pub(crate) fn is_named_in(tokens: &[TokenWithSpan]) -> bool {
    tokens.iter().enumerate().any(|(place, next)| {
        let Token::Word(word) = &next.token else { return false };
        let name = word.value.to_ascii_lowercase();
        // It is also a common name of a column.
        if name == "format" {
            let after = tokens[place + 1..].iter().find(|it| !matches!(it.token, Token::Whitespace(_)));
            return after.is_some_and(|it| it.token == Token::LParen);
        }
        name.starts_with("pg_")
            || name == "information_schema"
            || word.keyword == Keyword::COLLATE
            || functions::exists(&name)
    })
}

/// Drops `pg_catalog.`, where all that is built in lives, and `COLLATE`s that ask for the one order there is.
pub(crate) fn unqualify(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let is_word = |token: &TokenWithSpan, text: &str| matches!(&token.token, Token::Word(word) if word.value.eq_ignore_ascii_case(text));
    let mut kept: Vec<TokenWithSpan> = Vec::new();
    for next in tokens.into_iter().filter(|next| !matches!(next.token, Token::Whitespace(_))) {
        match &kept[..] {
            [.., schema] if next.token == Token::Period && is_word(schema, "pg_catalog") => drop(kept.pop()),
            [.., collate]
                if is_keyword(&collate.token, &[Keyword::COLLATE])
                    && (is_word(&next, "default") || is_word(&next, "C")) =>
            {
                kept.pop();
            }
            [.., word, open, operator]
                if open.token == Token::LParen
                    && next.token == Token::RParen
                    && is_keyword(&word.token, &[Keyword::OPERATOR]) =>
            {
                let mark = TokenWithSpan::new(spelled_operator(), word.span);
                kept.splice(kept.len() - 3.., [mark, operator.clone()]);
            }
            _ => kept.push(next),
        }
    }
    kept
}

pub(crate) fn rewrite(query: &mut Query, tables: &dyn Tables, session: &Session) -> Result<(), SqlError> {
    let mut rewriter = Rewriter {
        tables,
        session,
        ctes: BTreeSet::new(),
        empty_ctes: empty::Ctes::default(),
        written: 0,
        were_one_group: Vec::new(),
    };
    query.visit(&mut rewriter).break_value().map_or(Ok(()), Err)
}

struct Rewriter<'a> {
    tables: &'a dyn Tables,
    session: &'a Session,
    /// They hide system tables of the same name.
    ctes: BTreeSet<String>,
    empty_ctes: empty::Ctes,
    written: usize,
    /// For each query and `SELECT` that is being rewritten, innermost last.
    were_one_group: Vec<bool>,
}

fn is_one_group(query: &Query) -> bool {
    query.body.as_select().is_some_and(|select| empty::is_one_group(select, query.order_by.as_ref()))
}

impl Rewriter<'_> {
    /// Some functions drop their arguments. A query that lost its last aggregate so would have other rows.
    fn check_still_one_group(&mut self, is_one_group: bool) -> ControlFlow<SqlError> {
        if self.were_one_group.pop() == Some(true) && !is_one_group {
            let what = "an aggregate as an argument of this function of the catalog";
            return ControlFlow::Break(SqlError::unsupported(what));
        }
        ControlFlow::Continue(())
    }

    fn spend(&mut self, bytes: usize) -> Result<(), SqlError> {
        expr::checkpoint(bytes * size_of::<Token>())?;
        self.written += bytes;
        if self.written > MAX_WRITTEN_BYTES { Err(SqlError::too_complex()) } else { Ok(()) }
    }

    fn parse<T>(
        &mut self,
        sql: &str,
        part: impl FnOnce(&mut Parser) -> Result<T, ParserError>,
    ) -> Result<T, SqlError> {
        self.spend(sql.len())?;
        Ok(part(&mut Parser::new(&PostgreSqlDialect {}).try_with_sql(sql)?)?)
    }
}

fn flow(outcome: Result<(), SqlError>) -> ControlFlow<SqlError> {
    outcome.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

/// A string as SQL writes it.
fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

impl VisitorMut for Rewriter<'_> {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<SqlError> {
        self.were_one_group.push(is_one_group(query));
        self.empty_ctes.enter(query);
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.ctes.extend(ctes.map(|cte| folded(&cte.alias.name)));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<SqlError> {
        self.check_still_one_group(is_one_group(query))?;
        self.empty_ctes.leave(query);
        if empty::is_empty(query) {
            query.order_by = None;
        }
        ControlFlow::Continue(())
    }

    /// A column is named after the function that the client wrote.
    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<SqlError> {
        self.were_one_group.push(empty::is_one_group(select, None));
        self.functions_of_types(select);
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item {
                let alias = Ident::with_quote('"', default_name(expr));
                let expr = std::mem::replace(expr, functions::null());
                *item = SelectItem::ExprWithAlias { expr, alias };
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<SqlError> {
        self.check_still_one_group(empty::is_one_group(select, None))?;
        self.search_path(select);
        empty::simplify(select, &self.empty_ctes);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<SqlError> {
        flow(self.view(factor))
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<SqlError> {
        flow(self.visibility_by_name(expr))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<SqlError> {
        flow(self.expr(expr))
    }
}
