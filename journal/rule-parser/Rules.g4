// The core of the rule language for ANTLR 4.13, as measured in ../rule-parser.md. Not in the build.
grammar Rules;

file     : (event | ruleDecl)* EOF ;
event    : 'event' NAME '(' (typed (',' typed)*)? ')' ;
typed    : NAME ':' NAME ;
ruleDecl : 'rule' NAME 'per' NAME (',' NAME)* '{' ('about' STRING)? var* state+ '}' ;
var      : 'var' typed '=' '-'? literal ;
state    : 'state' NAME '{' on* after* '}' ;
on       : 'on' NAME ('or' NAME)* ('if' expr)? effects ;
after    : 'after' DURATION ('if' expr)? effects ;
effects  : ('set' NAME '=' expr (',' NAME '=' expr)*)? ('fail' STRING)? ('->' (NAME | 'done'))? ;
expr     : '-' expr | expr '*' expr | expr ('+' | '-') expr
         | expr ('==' | '!=' | '<' | '<=' | '>' | '>=') expr
         | 'not' expr | expr 'and' expr | expr 'or' expr | '(' expr ')' | NAME | literal ;
literal  : 'true' | 'false' | STRING | NUMBER ;

DURATION : [0-9]+ ('ms' | [smhd]) ;
NUMBER   : [0-9]+ ('.' [0-9]+)? ;
NAME     : [A-Za-z] [A-Za-z0-9_]* ;
STRING   : '"' (~["\\\r\n] | '\\' .)* '"' ;
SPACE    : ([ \t\r\n]+ | '#' ~[\r\n]*) -> skip ;
