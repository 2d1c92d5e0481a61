//! Refuses what the parser reads and the binder does not, so that no clause is accepted and then ignored.
//!
//! The parser knows many dialects. Its structs are taken apart without `..` here, so one that gains a field in a later
//! version does not compile until somebody has decided about it. A field that is bound to `_` is either read by the
//! binder, or only says how something was spelled.

use datafusion::sql::sqlparser::ast::{
    Cte, Expr, Fetch, Join, JoinConstraint, JoinOperator, LimitClause, OrderBy, OrderByExpr, OrderByKind,
    Query, Select, SelectFlavor, SelectItem, TableAlias, TableAliasColumnDef, TableFactor, TableFunctionArgs,
    TableWithJoins, WildcardAdditionalOptions, With,
};

use crate::SqlError;

pub(super) fn refuse_if(present: bool, what: &str) -> Result<(), SqlError> {
    if present { Err(SqlError::unsupported(what)) } else { Ok(()) }
}

pub(super) fn of_query(query: &Query) -> Result<(), SqlError> {
    let Query {
        with,
        body: _,
        order_by,
        limit_clause,
        fetch,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = query;
    if let Some(With { with_token: _, recursive, cte_tables }) = with {
        refuse_if(*recursive, "WITH RECURSIVE")?;
        for Cte { alias, query: _, from, materialized: _, closing_paren_token: _ } in cte_tables {
            refuse_if(from.is_some(), "FROM after a CTE")?;
            of_alias(alias)?;
        }
    }
    if let Some(OrderBy { kind, interpolate }) = order_by {
        refuse_if(interpolate.is_some(), "INTERPOLATE")?;
        if let OrderByKind::Expressions(keys) = kind {
            of_order(keys)?;
        }
    }
    if let Some(LimitClause::LimitOffset { limit: _, offset: _, limit_by }) = limit_clause {
        refuse_if(!limit_by.is_empty(), "LIMIT BY")?;
    }
    if let Some(Fetch { with_ties, percent, quantity: _ }) = fetch {
        refuse_if(*with_ties || *percent, "FETCH with TIES or PERCENT")?;
    }
    refuse_if(!locks.is_empty() || for_clause.is_some(), "a FOR clause")?;
    refuse_if(settings.is_some() || format_clause.is_some(), "SETTINGS or FORMAT")?;
    refuse_if(!pipe_operators.is_empty(), "the operator |>")
}

pub(super) fn of_order(keys: &[OrderByExpr]) -> Result<(), SqlError> {
    let fills = |OrderByExpr { expr: _, options: _, with_fill }: &OrderByExpr| with_fill.is_some();
    refuse_if(keys.iter().any(fills), "WITH FILL")
}

pub(super) fn of_select(select: &Select) -> Result<(), SqlError> {
    let Select {
        select_token: _,
        // They are comments to PostgreSQL.
        optimizer_hints: _,
        distinct: _,
        select_modifiers,
        top,
        top_before_distinct: _,
        projection,
        exclude,
        into,
        from,
        lateral_views,
        prewhere,
        selection: _,
        connect_by,
        group_by: _,
        cluster_by,
        distribute_by,
        sort_by,
        having: _,
        named_window: _,
        qualify,
        window_before_qualify: _,
        value_table_mode,
        flavor,
    } = select;
    refuse_if(into.is_some(), "SELECT INTO")?;
    refuse_if(top.is_some(), "TOP")?;
    refuse_if(exclude.is_some(), "EXCLUDE in a select list")?;
    refuse_if(prewhere.is_some(), "PREWHERE")?;
    refuse_if(qualify.is_some(), "QUALIFY")?;
    refuse_if(!connect_by.is_empty(), "CONNECT BY")?;
    refuse_if(!lateral_views.is_empty(), "LATERAL VIEW")?;
    let arranged = cluster_by.len() + distribute_by.len() + sort_by.len();
    refuse_if(arranged > 0, "CLUSTER BY, DISTRIBUTE BY or SORT BY")?;
    let is_plain =
        select_modifiers.is_none() && value_table_mode.is_none() && *flavor == SelectFlavor::Standard;
    refuse_if(!is_plain, "this form of SELECT")?;
    for item in projection {
        if let SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) = item {
            refuse_if(*options != WildcardAdditionalOptions::default(), "a clause after *")?;
        }
    }
    from.iter().try_for_each(of_joins)
}

fn of_joins(TableWithJoins { relation: _, joins }: &TableWithJoins) -> Result<(), SqlError> {
    use JoinOperator::{FullOuter, Inner, Left, LeftOuter, Right, RightOuter};
    for Join { relation: _, global, join_operator } in joins {
        refuse_if(*global, "GLOBAL JOIN")?;
        if let JoinOperator::Join(on)
        | Inner(on)
        | Left(on)
        | LeftOuter(on)
        | Right(on)
        | RightOuter(on)
        | FullOuter(on) = join_operator
            && *on == JoinConstraint::None
        {
            return Err(SqlError::BadSql("a JOIN needs ON or USING; for all pairs, write CROSS JOIN".into()));
        }
    }
    Ok(())
}

pub(super) fn of_factor(factor: &TableFactor) -> Result<(), SqlError> {
    let (alias, is_sampled, is_numbered) = match factor {
        TableFactor::Table {
            name: _,
            alias,
            args,
            with_hints,
            version,
            with_ordinality,
            partitions,
            json_path,
            sample,
            index_hints,
        } => {
            refuse_if(!with_hints.is_empty() || !index_hints.is_empty(), "a hint for a table")?;
            let is_part = version.is_some() || !partitions.is_empty() || json_path.is_some();
            refuse_if(is_part, "a version or a part of a table")?;
            refuse_if(matches!(args, Some(TableFunctionArgs { args: _, settings: Some(_) })), "SETTINGS")?;
            (alias, sample.is_some(), *with_ordinality)
        }
        TableFactor::Derived { lateral: _, subquery: _, alias, sample } => (alias, sample.is_some(), false),
        TableFactor::Function { lateral: _, name: _, args: _, with_ordinality, alias } => {
            (alias, false, *with_ordinality)
        }
        TableFactor::NestedJoin { table_with_joins, alias } => {
            of_joins(table_with_joins)?;
            (alias, false, false)
        }
        // The binder refuses these by name.
        _ => return Ok(()),
    };
    refuse_if(is_sampled, "TABLESAMPLE")?;
    refuse_if(is_numbered, "WITH ORDINALITY")?;
    alias.iter().try_for_each(of_alias)
}

fn of_alias(TableAlias { explicit: _, name: _, columns, at }: &TableAlias) -> Result<(), SqlError> {
    let is_typed = |TableAliasColumnDef { name: _, data_type }: &TableAliasColumnDef| data_type.is_some();
    refuse_if(columns.iter().any(is_typed), "a type for a column of an alias")?;
    refuse_if(at.is_some(), "AT after an alias")
}

pub(super) fn of_expr(expr: &Expr) -> Result<(), SqlError> {
    match expr {
        Expr::Function(call) => super::calls::check(call),
        Expr::Trim { trim_where: _, trim_what: _, expr: _, trim_characters: Some(more) }
            if more.len() > 1 =>
        {
            Err(SqlError::BadSql("trim takes a string, and one more of the characters to take off".into()))
        }
        _ => Ok(()),
    }
}
